# D304: a bad certificate through one proxy fails commands that the other would serve

- **Found by** a review of the code.
- **How it showed:** One of two proxies inspected TLS. Half of the commands failed, and blamed the client file.
- **Cause:** `Proxies.connect` took a bad certificate for the node's, and tried no other proxy.
- **Fix:** It counts as that proxy's failure. The client file is blamed only if the certificate is bad through every proxy, and each is named.
- **Cost:** With a wrong client file and one proxy down, a command waits as for an outage before it gives both causes.
- **Test:** `tests/site/test_tunnels.py`.
