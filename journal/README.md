# Journal

[design](design) has the design decisions, [measurements](measurements) the runs, and [bugs](bugs) each bug by area.
