"""Where copies go, and where to look for them. Pure functions of the roster."""
