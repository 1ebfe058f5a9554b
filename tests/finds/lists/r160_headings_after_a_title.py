"""R160: headings that begin with `#` are still lost in several shapes. `--control` writes `No` for `#`."""

from lib import CONTROL, main

TABLES = [
    ("Site inventory,,,\n#,Name,Size,Network\n1,office,24,10.0.0.0\n", 256),
    ("Site inventory,,,\n,,,\n#,Name,Address,End\n1,pool,10.0.0.10,50\n", 41),
    (" # | Name | Size | Network\n---+------+------+---------\n 1 | pool | 24   | 10.0.0.0\n", 256),
    ("#,Name,Prefix length,Address,Notes\n1,a,24,10.0.0.0\n2,b,25,10.0.1.0,new\n", 384),
    ('#,"Name, site",Prefix length,Address\n1,pool,24,10.0.0.0\n', 256),
]

main([(text.replace("#", "No") if CONTROL else text, named, True) for text, named in TABLES])
