"""The files in a tap's folders, and what is known of how far each has been sent."""
