package version

// LeaderRuns lets a leader run scripts, and a commit carry the reply that it returns in place of its steps' results.
const LeaderRuns = Feature(Cluster4)
