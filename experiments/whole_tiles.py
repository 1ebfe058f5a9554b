"""A node that ships every rewritten tile whole, where the product ships the round's additions.

    python -m experiments.whole_tiles node --config ...

Start it in place of `hypersum` in the steps of bench/README.md. journal/tile-copies.md has the result.
"""

from hypersum.cli.main import main
from hypersum.work import adding

if __name__ == "__main__":
    adding._recipe = lambda order, inputs, tiles: None
    main()
