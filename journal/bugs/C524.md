# C524: A reader never passes over a proxy that falls silent after each handshake

- **Found by** an independent tester of the fixes to control nodes, keys and overload. It is what the fix of [T503](T503.md) left. Release 0.7.0 has it too.
- **How it showed:** One of two proxies passes the first 3,000 bytes of each tunnel, and then nothing. Six of ten exports gave up after 30 s, with "no node answered". One also did so at 12,000 bytes. If the proxy ends those tunnels, all ten succeed. `send` turned to the other proxy in each run.
- **Promise:** docs/operations.md says that every command turns to the next proxy when one fails or is silent.
- **Cause:** `Transport.stream` in `client/net/transport.py` suspects a proxy only once a request has failed, and a silent one fails only when the call's patience is over. Each hedged attempt meanwhile goes through the same proxy, since `Proxies.connect` counts only the handshakes that it waits for.
- **Fix:** A request counts against its proxy until its reply has ended, as a handshake did. So a hedged attempt's new connection takes the other proxy. All ten exports then succeeded, at 3,000 bytes and at 12,000.
- **Cost:** Requests that run at once are spread over the proxies.
- **What is left:** An attempt that finds an idle connection keeps that one's proxy, and a request that only one node can answer has no hedged attempt. Those still learn of a silent proxy only by their timeout. Neither was tried.
- **Test:** `test_a_reader_turns_from_a_proxy_that_falls_silent_after_each_handshake` in `tests/site/test_breaking_proxies.py`.
