"""The history checker: records what clients send and receive, and checks the record against the promises.

It uses only the public HTTP API and shares no rule with the code that it checks.
"""
