"""R169: threads that wait for one folder's catalog stall every other store. The control locks nothing."""

from lib import try_program

try_program("""
import contextlib, os, shutil, sqlite3, sys, threading, time
import hypersum

store, day, *control = sys.argv[1:]
other = shutil.copytree(store, store + "-other")
locked = hypersum.open(store)
hypersum.open(other).day(day).sum()
holder = sqlite3.connect(f"{store}/catalog.sqlite")
if not control:
    holder.execute("begin exclusive")  # As a `build` that is paused in a commit.

def poll():
    while True:
        with contextlib.suppress(hypersum.HypersumError):
            locked.days()
        time.sleep(0.01)

def give_up():
    print("BUG: the other folder hasn't answered in 8 s", flush=True)
    os._exit(7)

for _ in range(3):
    threading.Thread(target=poll, daemon=True).start()
time.sleep(1)
threading.Timer(8, give_up).start()
print("RIGHT: the other folder has", hypersum.open(other).day(day).sum(), "packets", flush=True)
os._exit(0)
""")
