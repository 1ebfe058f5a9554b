"""R166: Ctrl-C is lost while a fork waits, and the child hangs. The control sends none."""

from lib import try_program

try_program("""
import multiprocessing, os, signal, sys, threading, time
import hypersum, pyarrow

store, day, *control = sys.argv[1:]
signal.signal(signal.SIGINT, signal.default_int_handler)
sys.unraisablehook = lambda ignored: print("Python ignored", repr(ignored.exc_value), flush=True)
reading = threading.Event()

class SlowTable:  # A CSV file of some million rows does as well.
    def __arrow_c_stream__(self, requested_schema=None):
        reading.set()
        time.sleep(6)
        return pyarrow.table({"src": ["10.0.0.1"], "dst": ["10.0.0.2"], "packets": [1]}).__arrow_c_stream__()

child = multiprocessing.get_context("fork").Process(target=lambda: hypersum.open(store).day(day).sum())
threading.Thread(target=hypersum.read, args=[SlowTable()]).start()
assert reading.wait(60)
if not control:
    threading.Timer(2, os.kill, [os.getpid(), signal.SIGINT]).start()
try:
    child.start()
    child.join(20)
    time.sleep(3)
except KeyboardInterrupt:
    print("RIGHT: Ctrl-C came through")
    sys.exit(0)
hangs = child.is_alive()
child.kill()
print(f"Ctrl-C was {'not sent' if control else 'lost'}, and the child {'hangs' if hangs else 'ended'}")
sys.exit(7 if hangs or not control else 0)
""")
