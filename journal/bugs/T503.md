# T503: A proxy that breaks its tunnels is never passed over

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** One of two proxies lets a handshake through, and ends each tunnel after 64 KiB. Three of eight runs of `send` gave up without trying the other. Four of eight small exports had neither ended nor given up after 60 s. A proxy that falls silent at that point does the same. Release 0.7.0 has it too.
- **Promise:** docs/operations.md says that every command turns to the next proxy when one fails or is silent. docs/commands.md says that a command waits up to 30 s for a cluster that doesn't answer.
- **Cause:** `Proxies.connect` in `client/net/proxies.py` learns only of failed connections, so a process keeps to the proxy that it first drew. `Race.run` in `hedged_call.py` puts its deadline off whenever some of an answer comes, though each attempt starts again and breaks off.
- **Suggested fix:** Have a connection remember its proxy, and suspect that when a request on it fails. Put the deadline off only for an attempt that gets further than the earlier ones.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/t503_a_proxy_that_breaks_its_tunnels_is_never_passed_over.py`.
