# Selecting and decoding series
