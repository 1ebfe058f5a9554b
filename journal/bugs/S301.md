# S301: the limited form of an admin's token can overwrite a day that was taken back

- **Found by** an independent tester of overload and security.
- **How it showed:** `POST /v1/whole-blobs/` took the limited form, which workers see, and replaced blobs in all their copies. The day could then not be read, and had no captures to be made from. Nothing was logged.
- **Cause:** The checks for admin calls and the log went by a list of paths, which has only the typed calls. `archive --from` relied on that, since it sent its blobs to workers.
- **Fix:** Both go by the role that the route was given. `archive --from` sends its blobs where it sends its other admin calls, to the addresses in the client file. That node hands each blob to the worker that the command would have chosen, or all copies would gather around the control nodes. A ticket from `hold-blobs` would have spared that hop, but every worker that saw the ticket could have used it.
- **Cost:** All that is taken back passes through the control nodes, so their links limit its rate. That was not timed. Each blob adds a line to the log.
- **Not covered:** A worker's own key can still write copies through the routes between nodes, until it is revoked ([J309](J309.md)).
- **Tests:** `test_each_route_admits_exactly_its_roles` and `test_every_admin_route_is_logged` in `tests/ops/test_access.py`, and `test_a_day_comes_back_from_an_archive_through_control_nodes_alone` in `tests/site/test_keys.py`.
