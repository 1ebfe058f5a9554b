"""One module for each question that a reader can ask of a view."""
