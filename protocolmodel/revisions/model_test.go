package revisions

import (
	"strings"
	"testing"
)

func TestNoWriteIsAcknowledgedForAnOutdatedSource(t *testing.T) {
	loss, lateWrites := asDocumented.explore()
	if loss != nil || lateWrites == 0 {
		t.Errorf("%d writes after the change were acknowledged, and this one is lost:\n%s", lateWrites, strings.Join(loss, "\n"))
	}
}

func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	for name, v := range map[string]variant{
		"no revisions": noRevisions, "only the origin's": originAlone, "only the peer's": peerAlone,
		"a verdict without a barrier": verdictAlone, "a starting peer's": startingPeer, "that of an earlier message": earlierMessage,
	} {
		loss, _ := v.explore()
		if t.Logf("%s:\n%s", name, strings.Join(loss, "\n")); loss == nil {
			t.Errorf("%s: no write is lost", name)
		}
	}
}
