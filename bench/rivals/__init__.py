"""Designs that the shipped one is measured against. bench/compare.py runs them."""
