# T503: A proxy that breaks its tunnels is never passed over

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** One of two proxies lets a handshake through, and ends each tunnel after 64 KiB. Three of eight runs of `send` gave up without trying the other. Four of eight small exports had neither ended nor given up after 60 s. A proxy that falls silent at that point does the same. Release 0.7.0 has it too.
- **Promise:** docs/operations.md says that every command turns to the next proxy when one fails or is silent. docs/commands.md says that a command waits up to 30 s for a cluster that doesn't answer.
- **Cause:** `Proxies.connect` in `client/net/proxies.py` learns only of failed connections, so a process keeps to the proxy that it first drew. `Race.run` in `hedged_call.py` puts its deadline off whenever some of an answer comes, though each attempt starts again and breaks off.
- **Fix:** A connection remembers its proxy, which is tried last once a request on it has failed. After three of a node's answers have broken off, each more counts as a refusal, so the request ends. A proxy that falls silent takes the same path, but was not tried.
- **Cost:** A dead node also makes a client turn to its other proxy.
- **Test:** `tests/site/test_breaking_proxies.py`.
