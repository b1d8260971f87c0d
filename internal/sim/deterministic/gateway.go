package deterministic

import (
	"context"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// historyPollInterval is the resolution of the wait for a replica's history.
const historyPollInterval = 10 * time.Millisecond

// gatewayRandomStream is the first of the gateways' random streams. It follows those of a plan with replicas.
const gatewayRandomStream = operatorRandomStream + plan.MaxNodeCount

// gateway applies the faults of one gateway host and supervises its process.
type gateway struct {
	component
	// replicas are operators of the main simulation.
	replicas []*operator
	// process is nil while none exists.
	process *gatewayProcess
}

// gatewayProcess is the production state machine and event log of one gateway process.
type gatewayProcess struct {
	*gateway
	machine *replicas.Machine
	log     *eventlog.Log
	links   [plan.ReplicaCount]*link
	// wakeAt is the wall clock time of the pending timer.
	wakeAt  time.Time
	wakeups stepCounter
	// regainedCount counts the steps with replicas.Effects.HasRegainedReplica.
	regainedCount int
	// reads holds each subscriber's job in progress, and currentRead the one that runs.
	reads       []*call
	currentRead *call
	// The slots after readAheadSlot have been requested with it, at readAheadAt.
	readAheadSlot duty.Slot
	readAheadAt   time.Duration
	// blockedActions became runnable during a pause.
	blockedActions []func()
}

// addGateways creates the simulation of plan.Gateways, which shares the time and the chain of s.
func (s *simulation) addGateways() {
	s.gateways = &simulation{
		eventQueue: s.eventQueue, plan: s.plan.Gateways, genesisTime: s.genesisTime, chain: s.chain, trace: s.trace,
	}
	s.gateways.trace.Operator -= len(s.operators)
	for index := range s.plan.Gateways.Operators {
		g := &gateway{component: newComponent(s.gateways, index, gatewayRandomStream)}
		g.replicas = s.operators[:plan.ReplicaCount]
		g.scheduleRead = func() {
			if g.process != nil {
				g.process.scheduleAction(g.now, g.process.readLog)
			}
		}
		for subscriber, config := range g.plan.Subscribers {
			if config.Operator == index {
				g.addSubscriber(subscriber)
			}
		}
		for _, fault := range g.faults {
			g.scheduleFault(fault)
		}
		g.scheduleAt(g.now, g.superviseProcess)
		if index == 0 {
			g.scheduleQuery(1, g.findQueryTarget)
		}
	}
}

func (g *gateway) scheduleFault(fault plan.Fault) {
	g.scheduleAt(fault.Start, func() {
		g.writeTrace("FAULT starts: %s", fault)
		if g.process != nil && fault.Kind.GetTraits().StopsProcess {
			g.process.exitProcess(fault.Kind == plan.FaultTerminate && !g.isPaused())
		}
		g.activeFaults = append(g.activeFaults, fault)
	})
	g.scheduleAt(fault.End, func() {
		g.removeFault(fault)
		if p := g.process; p != nil {
			for _, action := range p.blockedActions {
				p.scheduleAction(g.now, action)
			}
			p.blockedActions = nil
		}
		g.scheduleAt(g.now, g.superviseProcess)
	})
}

func (g *gateway) superviseProcess() {
	if g.process != nil || g.activeFaults.IsProcessDown() || g.isPaused() {
		return
	}
	maxDrift := g.plan.Scenario.Daemon.MaxDrift
	p, config := &gatewayProcess{gateway: g, reads: make([]*call, len(g.subscribers))}, replicas.Config{MaxDrift: maxDrift}
	for index, replica := range g.replicas {
		config.Names[index] = replica.plan.Operators[index].Name
		p.links[index] = &link{gatewayProcess: p, replica: replica, lastReceivedAt: g.now}
		p.scheduleAction(g.now, p.links[index].pollStatus)
	}
	p.machine = replicas.New(config)
	p.log = eventlog.NewPerValidator(func() clock.Reading { return new(p.machine.GetClocks()).Read(g.readSample()) })
	g.process = p
	g.recordAction(history.ProcessStarted, 0)
	p.scheduleAction(g.now, p.readLog)
	p.scheduleAction(g.now, p.pollReadiness)
}

func (g *gateway) readWallClock() time.Time {
	return g.genesisTime.Add(g.now + g.plan.GetClockError(g.index, g.now))
}

func (g *gateway) readSample() clock.Sample {
	return clock.Sample{Wall: g.readWallClock(), Monotonic: g.now, Counter: clock.Counter(g.now)}
}

// exitProcess takes no time: what a gateway does after SIGTERM belongs to its goroutines.
func (p *gatewayProcess) exitProcess(isTerminated bool) {
	if isTerminated {
		p.recordAction(history.ProcessTerminated, 0)
		p.recordAction(history.ProcessExited, 0)
	} else {
		p.recordAction(history.ProcessKilled, 0)
		p.recordAction(history.ProcessExited, -1)
	}
	p.process = nil
	for _, l := range p.links {
		l.closeStream()
	}
	for index, s := range p.subscribers {
		s.cursor = nil
		if p.reads[index] != nil {
			p.reads[index].cancel()
		}
	}
}

// scheduleAction runs action shortly after at, later if the process is paused then, and never if it has exited.
func (p *gatewayProcess) scheduleAction(at time.Duration, action func()) {
	p.scheduleAt(at+p.drawDuration(time.Microsecond, maxSchedulingDelay), func() {
		switch {
		case p.process != p:
		case p.isPaused():
			p.blockedActions = append(p.blockedActions, action)
		default:
			action()
		}
	})
}

func (p *gatewayProcess) stepMachine(input replicas.Input) {
	effects := p.machine.Step(p.readSample(), input)
	effects.Apply(p.log, p.readHistory)
	if effects.Chain != nil {
		for _, l := range p.links {
			p.scheduleAction(p.now, l.openStream)
		}
	}
	if effects.HasRegainedReplica {
		p.regainedCount++
	}
	if len(effects.Publish) > 0 {
		p.scheduleRead()
	}
	if wakeAt := effects.WakeAt; !wakeAt.IsZero() && !wakeAt.Equal(p.wakeAt) {
		p.wakeAt = wakeAt
		p.scheduleAction(p.now+wakeAt.Sub(p.readWallClock()), func() {
			if wakeAt.Equal(p.wakeAt) {
				p.wakeAt = time.Time{}
				p.countStep(&p.wakeups)
				p.stepMachine(nil)
			}
		})
	}
}

// readLog reads for each subscriber in a job of its own, because the read of an ended slot waits for the replicas.
func (p *gatewayProcess) readLog() {
	for index, s := range p.subscribers {
		if p.reads[index] != nil {
			continue
		}
		p.reads[index] = p.startJob(0, func(c *call) {
			p.currentRead = c
			if p.process == p && !p.isPaused() {
				if err := p.readSubscriber(p.log, s); err != nil {
					p.failRun("subscription ended", err)
				}
			} else {
				p.blockedActions = append(p.blockedActions, p.readLog)
			}
			p.reads[index] = nil
		})
	}
}

func (p *gatewayProcess) pollReadiness() {
	isReady := p.machine.GetStatus(p.readSample()).Ready
	p.history.Append(&history.Readiness{Operator: p.index, SentAt: p.now, ReceivedAt: p.now, IsReady: isReady})
	p.scheduleAction(p.now+p.drawDuration(0, p.plan.Scenario.Chain.SlotDuration), p.pollReadiness)
}

// readHistory rebuilds an ended slot. It polls the requests for as long as replicas.Rebuild waits.
func (p *gatewayProcess) readHistory(spec *duty.ChainSpec, slot duty.Slot) ([]record.Record, error) {
	status, read := p.machine.GetStatus(p.readSample()), p.currentRead
	defer func() { p.currentRead = read }()
	rebuild := replicas.NewRebuild(spec, slot, p.plan.Scenario.Daemon.MaxDrift, p.log)
	var failed []replicas.Voter
	var sentAt [plan.ReplicaCount]time.Duration
	var pending []replicas.Voter
	sendRequests := func(voters []replicas.Voter, at time.Duration) {
		for _, voter := range voters {
			sentAt[voter.Index] = at
		}
		pending = append(pending, voters...)
	}
	// A cancelled request yields its partial history.
	collectHistories := func(isCancelled bool) {
		pending = slices.DeleteFunc(pending, func(voter replicas.Voter) bool {
			answer, isPending := p.links[voter.Index].readSlot(slot, sentAt[voter.Index])
			if isPending && !isCancelled {
				return false
			}
			if answer == nil {
				answer = &replicas.SlotHistory{Voter: replicas.Voter{Index: voter.Index}}
				failed = append(failed, voter)
			}
			rebuild.AddHistory(*answer)
			return true
		})
	}
	requestTime := p.getRequestTime(slot)
	sendRequests(p.shuffleVoters(replicas.ListHistorySources(&status)), requestTime)
	// The timeouts of a slot that is read ahead have run since its request too.
	for age := p.now - requestTime; age > 0; age -= historyPollInterval {
		if rebuild.GetWait(p.machine.GetLiveSlot(), p.readWallClock().Add(-age)) <= 0 {
			break
		}
	}
	for regainedCount := p.regainedCount; ; {
		if regainedCount != p.regainedCount {
			sendRequests(failed, p.now)
			failed = nil
			regainedCount = p.regainedCount
		}
		wait := historyPollInterval
		if !p.isPaused() {
			collectHistories(false)
			wait = min(wait, rebuild.GetWait(p.machine.GetLiveSlot(), p.readWallClock()))
		}
		if wait <= 0 || read.SleepUntil(context.Background(), p.now+wait) != nil {
			collectHistories(true)
			return rebuild.GetRecords()
		}
	}
}

// getRequestTime stands for the event log's read-ahead, which needs goroutines. It returns when the requests for slot
// have been sent.
func (p *gatewayProcess) getRequestTime(slot duty.Slot) time.Duration {
	isReadAhead := p.readAheadSlot < slot && slot <= p.readAheadSlot+eventlog.ReadAheadSlotCount
	if !isReadAhead || p.readAheadAt == 0 {
		p.readAheadSlot = slot
		p.readAheadAt = p.now
	}
	return p.readAheadAt
}

func (g *gateway) findQueryTarget() queryTarget {
	if g.process == nil {
		return nil
	}
	return g.process
}

// shuffleVoters returns voters in the random order of their answers.
func (p *gatewayProcess) shuffleVoters(voters []replicas.Voter) []replicas.Voter {
	p.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

// collectAnswers returns the answers of the voters that are reachable.
func collectAnswers[T any](p *gatewayProcess, ask func(queryTarget) T) (answers []replicas.Answer[T]) {
	for _, voter := range p.shuffleVoters(replicas.ListVoters(new(p.machine.GetStatus(p.readSample())))) {
		if server := p.links[voter.Index].findServer(); server != nil {
			answers = append(answers, replicas.Answer[T]{Voter: server.getVoter(), Value: ask(server.actor)})
		}
	}
	return answers
}

// QueryDuty implements queryTarget.
func (p *gatewayProcess) QueryDuty(dutyType duty.Type, slot duty.Slot, validator duty.Validator) duty.Result {
	result, _ := replicas.MergeResults(collectAnswers(p, func(replica queryTarget) duty.Result {
		return replica.QueryDuty(dutyType, slot, validator)
	}))
	return result
}

// QueryDuties implements queryTarget.
func (p *gatewayProcess) QueryDuties(dutyType duty.Type, slot duty.Slot, clusterID string) duty.SetResult {
	result, _ := replicas.MergeSetResults(collectAnswers(p, func(replica queryTarget) duty.SetResult {
		return replica.QueryDuties(dutyType, slot, clusterID)
	}))
	return result
}
