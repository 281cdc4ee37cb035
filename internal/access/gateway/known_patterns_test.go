package gateway

import (
	"errors"
	"strings"
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestMessageWakesNoSubscriberOfAnotherCustomer(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, _ := newUnservedConnection(t, server)
	b, s := server.broker, &c.subscriber
	const uuidLength = 36
	newID := func(digit string) string { return strings.Repeat(digit, uuidLength) }
	b.run(func() { b.addSubscription(s, topicName{name: "orders:*:customer:" + newID("1"), isPattern: true}) })
	defer s.endSubscriptions()
	s.writePushes()
	b.run(func() { deliverTestMessage(b, "orders:"+newID("2")+":customer:"+newID("3"), "paid") })
	var violation error
	if s.hasPushes.Load() {
		violation = errors.New("the message is queued for a subscriber whose only pattern excludes it")
	}
	knownbug.ExpectFailure(t, "long-patterns-delay-others", "the message is queued", violation)
}
