"""What every node does: talk to others, keep copies, and take uploads."""
