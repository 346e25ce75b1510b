package keeper

import (
	"bytes"
	"context"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAPassedOnDeclarationHoldsMemoryWhileItIsServed(t *testing.T) {
	account := memory.NewAccount(1 << 20)
	var during int64
	serve := (&Keeper{cfg: Config{Account: account}}).accounted(func(context.Context, string, []byte) ([]byte, error) {
		during = account.Held()
		return nil, nil
	})
	if _, err := serve(t.Context(), "n2", bytes.Repeat([]byte("{},"), 10_000)); !wire.HasCode(err, wire.CodeTooLarge) || during != 0 {
		t.Errorf("a large one: %v", err)
	}
	if _, err := serve(t.Context(), "n2", []byte("{}")); err != nil || during == 0 || account.Held() != 0 {
		t.Errorf("a small one held %d bytes, and then %d: %v", during, account.Held(), err)
	}
}
