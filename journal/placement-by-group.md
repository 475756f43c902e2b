# Placing sessions by update group
