# H43: before each version, the coordinator called every node itself

- **Found by** the maintainers, in a run of `bench.control_plane`.
- **How it showed:** With 100 simulated nodes the coordinator had 101 peers in a close, where 0.5.0 had 19. At 2,000 nodes that would be 2,000 handshakes on its one core. No answer was wrong.
- **Cause:** The check that a version can be read asks each team apart, so as not to wait for a slow one. `ask_each` took a call to one team for a small cluster, which needs no relay.
- **Fix:** The size of the cluster decides, and not that of the call.
- **Cost:** In a cluster of several teams, a call to a few nodes of one team takes one more hop.
- **Test:** `test_a_large_clusters_coordinator_asks_for_a_versions_blobs_through_relays`, in `tests/simulation/test_present_state.py`.
