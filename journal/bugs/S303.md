# S303: `--tap` questions fail at the limit of jobs, where they should wait

- **Found by** an independent tester of overload and security.
- **How it showed:** Of ten analysts who each asked a week of one tap of a one-core node, some got "has 1,024 readers' jobs already".
- **Cause:** Their requests filled the node, and their own parts were then refused.
- **Fix, cost and test:** Those of [S306](S306.md). Requests can take only 96 of the 1,024.
