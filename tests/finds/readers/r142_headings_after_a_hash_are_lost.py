"""R142: a table whose first heading is `#` loses its headings, and so its extents. `--control`: `No`."""

from lib import CONTROL, main, short_lists

LISTS = [
    "#,Name,Size,Network\n1,office,24,10.0.0.0\n2,lab,24,10.0.1.0\n",
    "#,Name,Network,Hosts\n1,office,10.0.0.0,50\n2,lab,10.0.1.0,120\n",
    "#,Name,Address,End\n1,pool,10.0.0.10,50\n2,guests,10.0.1.10,99\n",
    "#,Name,Mask,Network\n\n1,office,24,10.0.0.0\n2,lab,24,10.0.1.0\n",
]
TEXTS = [text.replace("#", "No") if CONTROL else text for text in LISTS]

main(lambda folder: short_lists(folder, [(text, "", "10.0.0.30") for text in TEXTS]))
