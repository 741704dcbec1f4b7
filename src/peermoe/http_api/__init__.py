"""The HTTP server that every node's API uses: TLS, tokens, request bodies, OpenAPI and proxying."""
