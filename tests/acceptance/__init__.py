"""The runner of `make acceptance`. See docs/testing.md."""
