package main

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
)

const (
	operatorCount = 4
	quorumSize    = 3
	maxBodyBytes  = 1 << 20
)

// acknowledgement says that an operator has fired some duties.
type acknowledgement struct {
	Operator      int                   `json:"operator"`
	Type          duty.Type             `json:"type"`
	Slot          duty.Slot             `json:"slot"`
	DependentRoot duty.Root             `json:"dependent_root"`
	Validators    []duty.ValidatorIndex `json:"validators"`
}

// dutyID includes the dependent root, so that operators on different branches never form a quorum.
type dutyID struct {
	dutyType      duty.Type
	slot          duty.Slot
	dependentRoot duty.Root
	validator     duty.ValidatorIndex
}

// quorumCollector receives acknowledgements and calls onQuorum when a duty has one from quorumSize operators.
type quorumCollector struct {
	scheduler *scheduler.Scheduler
	onQuorum  func(dutyID)

	mutex     sync.Mutex
	operators map[dutyID][]int
}

func newQuorumCollector(dutyScheduler *scheduler.Scheduler, onQuorum func(dutyID)) *quorumCollector {
	return &quorumCollector{scheduler: dutyScheduler, onQuorum: onQuorum, operators: map[dutyID][]int{}}
}

func (c *quorumCollector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message acknowledgement
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes)).Decode(&message); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	for _, validator := range message.Validators {
		// Only NotAssigned disproves a peer's duty. Unresolved means that this node does not know yet.
		if c.scheduler.QueryDuty(message.Type, message.Slot, validator).Status != duty.NotAssigned {
			c.addOperator(dutyID{message.Type, message.Slot, message.DependentRoot, validator}, message.Operator)
		}
	}
}

func (c *quorumCollector) addOperator(id dutyID, operator int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.Contains(c.operators[id], operator) {
		return
	}
	c.operators[id] = append(c.operators[id], operator)
	if len(c.operators[id]) == quorumSize {
		c.onQuorum(id)
	}
}

func (c *quorumCollector) pruneBefore(slot duty.Slot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.operators, func(id dutyID, _ []int) bool { return id.slot < slot })
}
