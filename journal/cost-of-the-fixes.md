# What the fixes cost

Each [bug's file](bugs/README.md) gives its own cost in availability and format. These are the times, against `5ce9171`, on 32 otherwise idle cores of an AMD EPYC.

TABLE
