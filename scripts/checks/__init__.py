"""What `scripts/test` runs once everything is installed. docs/testing.md describes it."""
