"""Starts netquorum processes, injects faults and calls the APIs, for audit/ and known-issues/.

It uses only the command line, HTTP, gRPC, OpenFlow and the documented files, and shares no code with the product.
"""
