"""R205: a line of labels with another separator than the file's loses its label. The control has one kind."""

from lib import CONTROL, try_files

TAB, SEMICOLON = (" ", ",") if CONTROL else ("\t", ";")
try_files(
    [
        (f"127.0.0.1{TAB}localhost\n10.0.0.1 nas\n10.0.0.2 printer\n10.0.0.3 camera\n", "labels", ["nas"]),
        (f"prefix,name\n10.0.1.0/24,web\n10.0.2.0/24,mail\n10.0.0.0/24{SEMICOLON}lab\n", "labels", ["lab"]),
    ]
)
