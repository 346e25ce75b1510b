# Columns of floats
