"""A large round first has each node add up its own leaves."""

from tests.ops.days import Day, connect, end


def test_a_rebuild_of_many_leaves_is_exact_also_without_one_node(start_cluster):
    cluster, day = start_cluster(4), Day("2027-01-04", 200)
    with connect(cluster) as client:
        day.send(client, 200)
        client.rebuild(day.day)
        assert "summed" in client.manifest(day.day).timeline
        day.check(client)
        end(cluster.nodes[3])
        client.rebuild(day.day)
        day.check(client)
