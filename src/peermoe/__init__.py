"""Federated mixture-of-experts training in which experts merge between peers."""
