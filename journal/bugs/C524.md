# C524: A reader never passes over a proxy that falls silent after each handshake

- **Found by** an independent tester of the fixes to control nodes, keys and overload. It is what the fix of [T503](T503.md) left. Release 0.7.0 has it too.
- **How it showed:** One of two proxies passes the first 3,000 bytes of each tunnel, and then nothing. Six of ten exports gave up after 30 s, with "no node answered". One also did so at 12,000 bytes. If the proxy ends those tunnels, all ten succeed. `send` turned to the other proxy in each run.
- **Promise:** docs/operations.md says that every command turns to the next proxy when one fails or is silent.
- **Cause:** `Transport.stream` in `client/net/transport.py` suspects a proxy only once a request has failed, and a silent one fails only when the call's patience is over. Each hedged attempt meanwhile goes through the same proxy, since `Proxies.connect` counts only the handshakes that it waits for.
- **Suggested fix:** Count each request that awaits its reply against its proxy, so that a hedged attempt takes another.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/c524_a_reader_keeps_to_a_silent_proxy.py`.
