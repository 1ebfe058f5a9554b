"""R143: a chosen column of Zeek's log or of an inventory is refused. `--control`: no row stays in its /8."""

from lib import CONTROL, DAY, at, build, main, selected_sources

DNS = "9.9.9.9" if CONTROL else "10.0.0.53"
PEERS = [f"198.51.100.{n}" for n in range(1, 200)] + [DNS]
ZEEK = "#separator \\x09\n#path\tconn\n#fields\tts\tuid\tid.orig_h\tid.orig_p\tid.resp_h\tid.resp_p\n"
ZEEK += "#types\ttime\tstring\taddr\tport\taddr\tport\n"
ZEEK += "".join(f"1773104400.5\tCab{n}\t10.0.0.5\t40000\t{peer}\t443\n" for n, peer in enumerate(PEERS))
LISTS = {
    "conn.log:3": ZEEK,
    "tshark.tsv:1": "".join(f"10.0.0.5\t{peer}\t443\n" for peer in PEERS),
    "hosts.csv:ip": f"name,ip,DNS Server\nweb,10.0.0.5,{DNS}\ndb,10.0.0.6,{DNS}\n",
}


def case(folder):
    store, refused = build(folder, [(at(DAY), "10.0.0.5", "192.0.2.1")]), []
    for name, text in LISTS.items():
        (folder / name.partition(":")[0]).write_text(text)
        if selected_sources(store, folder / name) != {"10.0.0.5"}:
            refused.append(name)
    return not refused, f"refused: {refused}"


main(case)
