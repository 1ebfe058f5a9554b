# D305: an IPv6 node is named to a proxy without brackets

- **Found by** a review of the code.
- **How it showed:** The client sent `CONNECT ::1:PORT`, which is no valid target.
- **Cause:** Python 3.11's `set_tunnel` drops the brackets.
- **Fix:** `client/net/proxies.py` writes the request itself.
- **Cost:** None.
- **Test:** `tests/site/test_tunnels.py`.
