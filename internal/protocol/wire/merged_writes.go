package wire

// A gateway or a leader merges transactions on the same keys into one commit. A feed still needs an event for each of
// them, but the sender does not know the feeds. So it marks the steps of a key that several of them write, in one of
// two ways. Both need version.MergedWrites.
//
//   - One step with [Options.OmitsWrites] has their net effect. It fails with [StatusInFeed] if the key is in a feed.
//   - Each has its own steps, and the first write step of each later one has [Options.IsSeparateWrite]. The record
//     that the earlier steps have left then gets an event, although it is never stored.
//
// The feed of an archive needs neither, because it replays only whole commits.

// PastExpiry is an absolute expiry that precedes every log time. A put with it is a delete that also counts as a write
// of an absent key.
const PastExpiry = 1

func (o *Options) isMergedWrite() bool { return o.OmitsWrites || o.IsSeparateWrite }

// hasMergedWrite reports whether the valid operation o, or one of its steps, needs version.MergedWrites.
func (o *Operation) hasMergedWrite() bool {
	if !o.Opcode.HasSteps() {
		return o.isMergedWrite()
	}
	return o.SummarizeSteps().hasMergedWrite
}
