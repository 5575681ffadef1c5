"""Rounds whose cast is unmodified programs with sockets of their own: a detached service, and stages that call."""
