// Package upgradetest shows that this build opens what earlier releases wrote.
//
// testdata/versionN.tar.gz holds the directories of a cluster of format N, which was killed during a move, with
// checkpoints and unreplayed logs. It also holds a backup of that cluster, and that release's own listings of its keys,
// routes and decisions, and from format 4 of the events of a feed. testdata/create.sh writes such an archive.
//
// The tests of mixed builds compile the earlier releases from the Git history.
package upgradetest
