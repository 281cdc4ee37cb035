// Package upgradetest shows that this build opens what earlier releases wrote.
//
// testdata/version1.tar.gz holds the directories of a cluster of format version 1, which was killed
// with checkpoints and unreplayed logs, a backup of it, and that release's own listings of its keys,
// routes and decisions. testdata/create.sh writes such an archive.
//
// The tests of mixed builds compile the previous release from the Git history.
package upgradetest
