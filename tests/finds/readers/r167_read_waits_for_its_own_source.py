"""R167: `hypersum.read` hangs on a DuckDB query that streams from a day. The control has a list."""

from lib import try_program

try_program("""
import os, sys, threading
import duckdb, hypersum, pyarrow

store, name, *control = sys.argv[1:]
day = hypersum.open(store).day(name)
schema = day.to_arrow().schema
batches = (batch for net in ("10.0.0.0/24", "10.0.1.0/24") for batch in day[net, :].to_arrow().to_batches())
links = pyarrow.RecordBatchReader.from_batches(schema, list(batches) if control else batches)
query = duckdb.sql("select * from links where packets > 0")

def give_up():
    print("BUG: hypersum.read hangs", flush=True)
    os._exit(7)

threading.Timer(25, give_up).start()
print("RIGHT: it read", total := hypersum.read(query).sum(), "packets", flush=True)
os._exit(0 if total == 512 else 2)
""")
