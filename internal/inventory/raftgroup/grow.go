package raftgroup

import (
	"errors"

	"github.com/hashicorp/raft"
)

// The entry that adds a third voter can be committed by the leader and that node alone. If the leader's disk were then
// lost, it would ask only the other voter, which knows of no third. So a group of two first commits an entry that
// announces the node, as one without a vote, and a starting node must hear from those too. In a larger group, every
// majority has a second of the earlier voters. protocolmodel/voters checks this.

var errGrowing = errors.New("a voter is being added")

// AddVoter adds a node to the configuration.
func (r *Reign) AddVoter(name string) error {
	id, address := raft.ServerID(name), raft.ServerAddress(name)
	var announcement uint64
	if len(r.group.Voters()) == 2 {
		// This changes no majority, so a resignation outlasts it, and is used if the other voter has gone.
		future := r.raft.AddNonvoter(id, address, 0, enqueueTimeout)
		if err := r.await(future); err != nil {
			return err
		}
		announcement = future.Index()
	}
	r.group.resignations.forget()
	return r.await(r.raft.AddVoter(id, address, announcement, enqueueTimeout))
}

// WithdrawAnnouncements ends the additions that were left unfinished, so that no start waits for those nodes.
func (r *Reign) WithdrawAnnouncements() error {
	for _, name := range namesWith(r.group.configuration(), raft.Nonvoter) {
		if err := r.await(r.raft.RemoveServer(raft.ServerID(name), 0, enqueueTimeout)); err != nil {
			return err
		}
	}
	return nil
}
