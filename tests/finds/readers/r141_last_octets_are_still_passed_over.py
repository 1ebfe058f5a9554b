"""R141: a column of last octets is passed over. `--control`: it follows the address, and every row rises."""

from lib import CONTROL, main, short_lists

LISTS = [
    "Name,Address,End\nprinter,10.0.0.5,5\npool,10.0.0.10,50\n",
    "Name,IP,Last octet\nprinter,10.0.0.5,5\npool,10.0.0.10,50\n",
    "Address,Name,End\n10.0.0.10,pool,50\n10.0.1.10,guests,99\n",
    "Name,IP,End\npool,10.0.0.10,1.20\n",
]
SOUND = ["Name,Address,End\nprinter,10.0.0.5,6\npool,10.0.0.10,50\n"]

main(lambda folder: short_lists(folder, [(text, "", "10.0.0.30") for text in (SOUND if CONTROL else LISTS)]))
