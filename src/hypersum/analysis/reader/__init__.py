"""The reader's half of a question. It runs in the process that asks.

`store.py` opens a store, and `view.py` pins a selection to one version of each day. `asking.py` turns a
view's question into jobs, and `sites.py` sends them to wherever the store runs them. `caveats.py` says what
an answer may lack.
"""
