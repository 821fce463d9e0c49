"""Designs that the shipped one is measured against. bench/transfer/compare.py runs them."""
