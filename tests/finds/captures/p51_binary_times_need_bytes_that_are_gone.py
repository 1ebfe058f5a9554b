"""P51: a sound pcapng in binary times is refused if a file that merely starts like it is no longer kept.

One case is another tap's file with the same first 50 packets. The other is T38's copy with a spoiled last
packet. With --control the files have decimal times.
"""

import lib

TICKS_PER_S, RESOLUTION = (10**6, 6) if lib.CONTROL else (2**20, 0x80 | 20)


def pcapng(packets):
    blocks = (lib.packet_block(p, -(-p.time_us * TICKS_PER_S // 10**6)) for p in packets)
    return lib.section() + lib.interface(1, lib.option(9, bytes([RESOLUTION]))) + b"".join(blocks)


def after(folder, earlier, later):
    """Build one file, and then another that has taken its place."""
    path = lib.write(folder / "spool/a.pcapng", pcapng(earlier))
    if lib.build(path, out=folder / "store").refused:
        raise RuntimeError("the first file was refused")
    return lib.build(lib.write(path, pcapng(later)), out=folder / "store")


def main(folder):
    sound, other = lib.traffic(3000, step_us=1003), lib.traffic(1000, step_us=1003, net=11)
    spoiled = sound[999]._replace(frame=sound[999].frame[:-8] + b"\x91\x92\x93\x94\x95\x96\x97\x98")
    alike = after(folder / "alike", sound[:50] + other[50:], sound)
    healed = after(folder / "spoiled", [*sound[:999], spoiled], sound)
    line = f"after a file that starts alike: {alike}; after a spoiled copy: {healed}"
    return alike.refused or healed.refused, line


lib.run(main)
