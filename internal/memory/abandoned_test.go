package memory

import (
	"context"
	"testing"
)

func TestAbandonedWorkNoLongerCountsAgainstItsRequest(t *testing.T) {
	account := NewAccount(1000)
	ctx, request := account.Begin(t.Context(), "asker", nil)
	race, abandon := context.WithCancel(ctx)
	work := account.OpenAbandonable(race, "asker")
	if work.TryGrow(500) != nil || request.TryGrow(500) == nil {
		t.Fatal("work in progress does not count as its request's")
	}
	abandon()
	if err := request.TryGrow(500); err != nil {
		t.Fatal(err)
	}
	if work.TryGrow(1) == nil {
		t.Error("abandoned work could grow")
	}
	work.Release()
	if account.Held() != 500 {
		t.Errorf("the account holds %d, want the request's 500", account.Held())
	}
}
