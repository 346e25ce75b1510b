package main

import (
	"os"
	"testing"
)

func TestTheGeneratedPagesAreCurrent(t *testing.T) {
	pages, err := generate("../..")
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range pages {
		got, err := os.ReadFile(path)
		if err != nil || string(got) != want {
			t.Errorf("%s is stale. Run this from the root of the repository: %s", path, regenerate)
		}
	}
}
