"""`python -m hypersum` is the `hypersum` command."""

from hypersum.cli.main import main

main()
