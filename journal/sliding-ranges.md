# Sliding ranges
