"""Compares ipsecgw with other IPsec gateways (docs/results.md)."""
