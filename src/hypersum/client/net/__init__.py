"""A client's connections and requests to nodes."""
