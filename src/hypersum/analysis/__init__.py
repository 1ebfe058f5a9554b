"""Answers questions about stored days, on any store.

The *reader* is the process that asks: a command, the console or a user's program. It sends *jobs* to where
the data lies, and joins their results. A cluster's nodes run them. For a folder or an archive, the reader's
own machine does.

    shared/    What both ends use: addresses, times, services and selections.
    jobs/      The node's half: the jobs that scan tiles, and how they are shared out.
    reader/    The reader's half: it opens a store, pins a view of it, and sends the jobs.

The other folders are features that are built on those:

    lists/     Lists of addresses, read from users' files.
    query/     One module for each question of the command line.
    kept/      Answers from the kept captures. It has jobs of its own.
    hunt/      Findings against a baseline. It has reductions of its own.
    algebra/   Associative arrays, for Python programs.
    export/    Other programs' formats.
"""
