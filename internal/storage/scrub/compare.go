package scrub

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// minWitnessCount is the healthy voters that must contradict a replica before it is erased.
const minWitnessCount = 2

// answer is one member's digest of a round.
type answer struct {
	member         *pb.Member
	isHealthyVoter bool
	digest         *pb.Digest
}

type outcome uint8

const (
	agreement outcome = iota
	mismatch
	// unequalEnds: the replicas stopped at different keys. Each counts its own dead and cached records
	// toward its limit, so the round is repeated up to the lowest end.
	unequalEnds
	// unequalVersions: the replicas run programs that hash differently.
	unequalVersions
)

type comparison struct {
	outcome outcome
	// end is the lowest end of the digests.
	end []byte
	// outlier, if set, is the answer of the replica to erase.
	outlier *answer
}

// compareDigests requires at least one answer.
func compareDigests(answers []answer) comparison {
	first := answers[0].digest
	lowest := slices.MinFunc(answers, func(a, b answer) int {
		return keyspace.CompareEnds(a.digest.GetEnd(), b.digest.GetEnd())
	})
	result := comparison{end: lowest.digest.GetEnd()}
	switch {
	case slices.ContainsFunc(answers, func(a answer) bool { return a.digest.GetVersion() != first.GetVersion() }):
		result.outcome = unequalVersions
	case slices.ContainsFunc(answers, func(a answer) bool { return !bytes.Equal(a.digest.GetEnd(), result.end) }):
		result.outcome = unequalEnds
	case !haveEqualHashes(answers):
		result.outcome = mismatch
		result.outlier = findOutlier(answers)
	}
	return result
}

func haveEqualHashes(answers []answer) bool {
	return !slices.ContainsFunc(answers, func(a answer) bool { return a.digest.GetHash() != answers[0].digest.GetHash() })
}

// findOutlier returns the only answer whose hash differs, if enough witnesses remain without it, or nil.
func findOutlier(answers []answer) *answer {
	for index := range answers {
		others := slices.Delete(slices.Clone(answers), index, index+1)
		if !haveEqualHashes(others) {
			continue
		}
		witnesses := slices.DeleteFunc(others, func(a answer) bool { return !a.isHealthyVoter })
		if len(witnesses) >= minWitnessCount {
			return &answers[index]
		}
	}
	return nil
}
