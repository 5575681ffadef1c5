"""A third cast: detached jobs, their keepers, and the commands that read them."""
