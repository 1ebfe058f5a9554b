"""What the coordinator asks of a watcher before it takes its sign-off."""

import pytest

from hypersum.errors import NotFound
from hypersum.protocol import api
from tests.client.commands import Traffic
from tests.ops.days import connect


def test_only_new_packets_of_its_own_let_a_watcher_end_a_withdrawal(cluster):
    day = "2026-07-01"
    sign_off, files = api.SignOff("east", day, ended=True), [Traffic(day, seed=n).pcap() for n in range(3)]
    with connect(cluster) as client:
        client.upload("east", "0", files[0])
        client.call(sign_off, busy_s=60)
        client.call(api.WithdrawSignOff("east", day))
        client.upload("east", "0.renamed", files[0])
        client.upload("west", "1", files[1])
        with pytest.raises(NotFound, match="withdrawn"):
            client.call(sign_off, busy_s=60)
        client.upload("east", "2", files[2])
        client.call(sign_off, busy_s=60)
        client.call(api.WithdrawSignOff("east", day))
        with pytest.raises(NotFound, match="withdrawn"):
            client.call(sign_off, busy_s=60)
        client.call(api.SignOff("east", day), busy_s=60)
        assert client.call(api.GetDay(day)).signed_off == ("east",)


@pytest.mark.parametrize(("day", "size"), [("2026-07-02", 300), ("2026-07-03", 50)])
def test_a_deletion_counts_each_file_though_all_begin_with_one_filler(cluster, day, size):
    files = [Traffic(day, size, seed) for seed in range(3)]
    with connect(cluster) as client:
        for number, traffic in enumerate(files):
            traffic.packets = [(second + 3 * 3600 * number, frame) for second, frame in traffic.packets]
            traffic.packets[0] = 0, files[0].packets[0][1]
            for count in 20, None:  # An early copy is no other file.
                client.upload("east", str(number), traffic.pcap(count))
        client.publish(day)
        client.call(api.Delete(day), busy_s=60)
        with pytest.raises(NotFound, match="hasn't sent again"):
            client.call(api.SignOff("east", day, resent=2), busy_s=60)
        client.call(api.SignOff("east", day, resent=3, resent_packets=3 * size), busy_s=60)
