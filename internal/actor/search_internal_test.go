package actor

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

var traceCount = flag.Int("traces", 500, "number of random traces of restarts")

// search draws the steps of one trace.
type search struct {
	*host
	backups []memfs.Snapshot
	// peerState is the other node's, while testValidator is listed there.
	peerState peerState
}

type peerState uint8

const (
	peerIdle peerState = iota
	peerCanAttest
	peerFenced
)

func (s *search) applyRandomStep() {
	switch choice := s.random.IntN(14); {
	case s.actor == nil && choice < 9:
		s.spec.Offsets[duty.Attester], s.commitLead = convertTicks(min(1+s.random.IntN(5),
			2)), convertTicks(s.random.IntN(4)/3*2)
		s.startProcess(s.random.IntN(3) - 1)
	case choice == 0:
		s.backups = append(s.backups, s.takeBackup())
	case choice == 1, choice == 9:
		s.restoreBackup(s.backups[s.random.IntN(len(s.backups))])
	case choice == 2:
		s.killProcess()
	case choice == 3:
		if s.rebootHost(); s.random.IntN(4) == 0 {
			s.clockError = slowClockError
		}
	case choice == 4:
		s.isBlocked[s.random.IntN(int(ListQueue))] = s.random.IntN(2) == 0
	case choice == 5, choice == 6:
		s.offerLock(s.random.IntN(3), s.random.IntN(3)-1)
		s.backups = append(s.backups, s.takeBackup())
	case choice == 7:
		s.loseNextLockEntry()
	case choice == 8, choice == 10:
		s.offerAttestation(int(max(s.now, 0) / slotDuration))
	case choice == 11:
		s.moveValidator()
	default:
		s.advanceTo(s.now + convertTicks(1+s.random.IntN(2)) - s.now%tick)
	}
}

func (s *search) loseNextLockEntry() {
	isSelected := hasLockEntry(s.random.IntN(2) == 0)
	if backup := s.tryLoseCommit(isSelected, func() { s.offerLock(s.random.IntN(3), s.random.IntN(3)-1) }); backup != nil {
		s.backups = append(s.backups, backup)
	}
}

// moveValidator moves testValidator to a correct peer, which is fenced if the epoch has begun, or back.
func (s *search) moveValidator() {
	switch {
	case s.actor != nil && len(s.actor.reloads) > 0:
		return
	case s.peerState == peerIdle:
		s.script.retainsSets = true
		if s.actor == nil { // The manual's step for a node that is down.
			s.fileSystem.RestoreSnapshot(runtimeDirectory, nil)
		}
		s.reloadValidators(otherValidator)
		s.peerState = peerFenced
		if s.now < 0 {
			s.peerState = peerCanAttest
		}
		return
	case s.peerState == peerCanAttest && s.now >= 0:
		s.attestOnPeer()
	}
	s.peerState, s.script.retainsSets = peerIdle, false
	s.reloadValidators(testValidator, otherValidator)
}

func TestRandomRestartsNeverRepeatAnAttestation(t *testing.T) {
	var attestingTraceCount int
	for seed := range uint64(*traceCount) {
		s := search{host: newHost(t), backups: []memfs.Snapshot{nil}}
		s.random = rand.New(rand.NewPCG(seed, 0))
		for stepCount := 0; stepCount < 80 && s.now < 3*slotDuration+time.Second; stepCount++ {
			s.applyRandomStep()
		}
		for index, ids := range s.attestations {
			if len(ids) > 1 {
				t.Fatalf("seed %d: validator %d has the attestations %v; the events are %s",
					seed, index, ids, fmt.Sprint(s.listEvents(duty.Attester)))
			}
		}
		attestingTraceCount += len(s.attestations[otherValidator])
	}
	if attestingTraceCount < *traceCount/10 {
		t.Errorf("only %d of %d traces have an attestation", attestingTraceCount, *traceCount)
	}
}
