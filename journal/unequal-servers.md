# Unequal servers

The runs are being added.
