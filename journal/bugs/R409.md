# R409: No day can be built or read with two versions of msgspec that the package allows

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** With msgspec 0.19.0 or 0.20.0, `build` ends in "TypeError: Encoding objects of type Section is unsupported". `top` ends in a `ValidationError` when it reads a manifest. Both work with 0.21.0. pip keeps such a version if an environment has it already.
- **Promise:** `pyproject.toml` asks for `msgspec>=0.19`, and docs/python.md installs the package with pip.
- **Cause:** Those versions don't take `Section` for an enumeration. `Selection` also rests on `structs.replace` calling `__post_init__`, to refuse bytes by tap and services by hour.
- **Fix:** The package asks for `msgspec>=0.21`. The other dependencies' lowest versions were not tried.
- **Cost:** None.
- **Test:** None in the suite, which runs the locked versions. The tester's script checked the declared limit, and passed.
