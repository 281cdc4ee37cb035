package combiner

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

var errTestLimit = errors.New("the job has exceeded a limit")

func TestLimitIsReportedOnlyForTheRecordsOfOneInstant(t *testing.T) {
	failUnlessEqual := func(view *View) {
		if string(view.GetRecord([]byte("a")).Value) != string(view.GetRecord([]byte("b")).Value) {
			view.Fail(errTestLimit)
		}
	}
	for secondValue, expected := range map[string]error{"1": nil, "2": errTestLimit} {
		synctest.Test(t, func(t *testing.T) {
			store := &memoryStore{}
			store.beforeTransaction = func(number int) error {
				if number == 2 {
					store.applyOperations(*newPut("a", "1"), *newPut("b", secondValue))
				}
				return nil
			}
			require.ErrorIs(t, <-newFixture(t, store).submitJob(failUnlessEqual), expected)
		})
	}
}

func TestLimitIsNotReportedForTheRecordOfAnEarlierRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, first, release := newBlockedFixture(t, nil)
		isChanged := false
		outcome := f.submitJob(func(view *View) {
			value := string(view.GetRecord([]byte("hot")).Value)
			if view.StartsRound() && !isChanged {
				isChanged = true
				f.store.applyOperations(*newPut("hot", "changed"))
			}
			if value != "changed" {
				view.Fail(errTestLimit)
			}
		}, "hot")
		synctest.Wait()
		release()
		require.NoError(t, <-first)
		require.NoError(t, <-outcome)
	})
}
