"""Saves what steps change inside libraries. See journal/bug-k1-native-state.md."""
