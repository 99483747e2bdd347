"""The shared code of the expected-to-fail tests. scripts/test-open-bugs runs them; see docs/internals/testing.md."""
