"""Trials of what lies around the collectives: whom errors name, lent memory, strangers, an operator's commands, and ranks on several machines."""
