"""R220: one narrow gap and one wide gap join an address to the next cell. The control has no narrow gap."""

from lib import CONTROL, try_files

GAP = "  " if CONTROL else " "
LAST = "slow" if CONTROL else "slow  scan"
LINKS = f"src        dst         note\n10.0.0.1   192.0.2.1   scan\n10.0.0.200{GAP}10.0.1.2    {LAST}\n"
NAMES = f"IP          Description\n10.0.0.2    web\n10.0.0.1{GAP}Mail server.  Ask Ann\n"
try_files([(LINKS, ":src", ["10.0.0.1", "10.0.0.200"]), (NAMES, "labels", ["Mail server. Ask Ann"])])
