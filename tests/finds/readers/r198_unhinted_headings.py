"""R198: headings in a remark are still lost. The control leaves out the example, or the mark."""

from lib import CONTROL, try_lists

example, mark = ("", "") if CONTROL else (" (e.g. 192.0.2.0)", "# ")
try_lists(
    [
        (f"# Name,Length,Network{example}\noffice,24,10.0.0.0\n", 256, True),
        (f"{mark}Name;Laenge;Netz\noffice;24;10.0.0.0\n", 256, True),
    ]
)
