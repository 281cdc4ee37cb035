package scenario

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Feed is a feed that exists during the run.
type Feed struct {
	Prefix string
	// Retention is 0 for a feed in memory.
	Retention time.Duration
}

func parseFeed(item field) Feed {
	fields := item.readMapping("prefix", "retention")
	feed := Feed{
		Retention: readOptional(fields["retention"], 0, field.readDuration, wire.MinFeedRetention, wire.MaxFeedRetention),
	}
	if fields["prefix"].isSet() {
		feed.Prefix = fields["prefix"].readText()
	}
	if len(feed.Prefix) > wire.MaxFeedPrefixSize {
		fields["prefix"].fail("the prefix has %d bytes, the limit is %d", len(feed.Prefix), wire.MaxFeedPrefixSize)
	}
	return feed
}
