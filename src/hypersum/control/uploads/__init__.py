"""When an upload may begin, and which nodes get its data."""
