"""`hypersum send`: sends the files that it is given, or watches folders for them."""
