"""The model quality benchmark. See docs/quality.md."""
