"""Certificates, the genesis record and configuration files: what a node needs before its first start."""
