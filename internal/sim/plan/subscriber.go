package plan

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// Behavior is how a subscriber consumes its stream. Every subscriber starts at the first checked slot,
// resumes by cursor after a disconnect, and reads at full speed once the last checked slot has started.
type Behavior string

// The subscriber behaviors.
const (
	BehaviorNormal       Behavior = "normal"       // reads at full speed
	BehaviorSlow         Behavior = "slow"         // waits Delay after each event
	BehaviorStalling     Behavior = "stalling"     // reads for Period, then stops reading for Delay
	BehaviorReconnecting Behavior = "reconnecting" // reads for Period, then disconnects for Delay
	BehaviorPerCluster   Behavior = "per_cluster"  // reads one cluster's events; with Period and Delay, it also reconnects
)

// AllClusters is the value of Subscriber.Cluster for a stream without a cluster filter.
const AllClusters = -1

// Subscriber is one client of an operator's event stream.
type Subscriber struct {
	Name     string
	Operator int
	Cluster  int
	// Primary marks the normal subscriber whose receipt times define when its operator holds a duty.
	Primary       bool
	Behavior      Behavior
	Period, Delay time.Duration
	// StartsLive marks a subscriber that starts with the slot in progress, and not at the first checked slot.
	StartsLive bool
}

func (p *Plan) expandSubscribers(random *rand.Rand) {
	for index := range p.Operators {
		p.Subscribers = append(p.Subscribers, Subscriber{
			Name: fmt.Sprintf("primary-%d", index), Operator: index, Cluster: AllClusters, Primary: true,
			Behavior: BehaviorNormal,
		})
	}
	p.addSubscriberGroups(random, p.Scenario.Subscribers.Groups)
}

func (p *Plan) addSubscriberGroups(random *rand.Rand, groups []SubscriberGroup) {
	for _, group := range groups {
		// Drawing a seat instead of an operator gives large operators more subscribers.
		clusters := random.Perm(len(p.Clusters))
		for index := range group.Count {
			cluster := clusters[index%len(clusters)]
			subscriber := Subscriber{
				Name:     fmt.Sprintf("%s-%d", group.Behavior, len(p.Subscribers)),
				Operator: p.Clusters[cluster].Operators[random.IntN(SeatCount)],
				Cluster:  AllClusters,
				Behavior: group.Behavior, Period: group.Period, Delay: group.Delay,
			}
			if group.Behavior == BehaviorPerCluster {
				subscriber.Cluster = cluster
			}
			if group.Behavior == BehaviorPerCluster && group.Period > 0 {
				subscriber.Behavior = BehaviorReconnecting
			}
			p.Subscribers = append(p.Subscribers, subscriber)
		}
	}
}
