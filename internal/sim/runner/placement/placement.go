// Package placement assigns a plan's components to shards and ports. The result depends only on the plan
// and the shard lists, so every shard computes the same one.
package placement

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/internal/sim/plan"
)

// maxServicesPerShard keeps a scenario that is meant for many machines from exhausting the memory of one.
const maxServicesPerShard = 4000

// Shards lists the shards of a run by role. One shard can have several roles.
// Entry i of Operators and of Observers is in site i % site count.
type Shards struct {
	// Operators[m] runs the operators of machine m.
	Operators []Address
	// Observers run subscribers and queries. If empty, each operator shard observes another one of its site.
	Observers []Address
	// Upstreams run beacon nodes and time servers. If empty, the observers do.
	Upstreams []Address
}

// Service is the location of one server.
type Service struct {
	Shard, Address Address
}

// Placement locates every component of a plan. Its slices have the indices of the plan's.
type Placement struct {
	Operators, Upstreams, TimeServers []Service
	// Observers[i] is the shard that runs the clients of operator i.
	Observers []Address
	// Reference is the shard whose clock defines true time.
	Reference Address
	// ClockSources maps every other shard to the shard whose clock it measures: the first observer of its
	// site, which in turn measures Reference. An operator and its observer so differ by one local measurement.
	ClockSources map[Address]Address
	// Gateways locates the plan's Gateways and their clients, each on the observer of its first replica. Links[i] is
	// where they reach node i: at a proxy if that link has a fault, and otherwise at Operators[i].
	Gateways *Placement
	Links    []Service

	portCounts map[Address]int
}

// New places plan on shards.
func New(runPlan *plan.Plan, shards Shards) (*Placement, error) {
	topology := runPlan.Scenario.Topology
	if len(shards.Operators) != topology.MachineCount {
		return nil, fmt.Errorf("there are %d operator shards, expected topology.machine_count %d",
			len(shards.Operators), topology.MachineCount)
	}
	if len(shards.Observers) > 1 && len(shards.Observers)%topology.SiteCount != 0 {
		return nil, fmt.Errorf("there are %d observer shards, expected 1 or a multiple of topology.site_count %d",
			len(shards.Observers), topology.SiteCount)
	}
	if len(shards.Observers) == 0 {
		shards.Observers = slices.Concat(shards.Operators[topology.SiteCount:], shards.Operators[:topology.SiteCount])
	}
	if len(shards.Upstreams) == 0 {
		shards.Upstreams = shards.Observers
	}
	p := &Placement{Reference: shards.Observers[0], ClockSources: map[Address]Address{}, portCounts: map[Address]int{}}
	p.assignClockSources(shards, topology.SiteCount)
	for index := range runPlan.Scenario.TimeServers {
		p.TimeServers = append(p.TimeServers, p.allocatePort(selectShard(shards.Upstreams, index)))
	}
	for index := range runPlan.Upstreams {
		p.Upstreams = append(p.Upstreams, p.allocatePort(selectShard(shards.Upstreams, index)))
	}
	for _, operator := range runPlan.Operators {
		p.Operators = append(p.Operators, p.allocatePort(shards.Operators[operator.Machine]))
		p.Observers = append(p.Observers, selectShard(shards.Observers, operator.Machine))
	}
	if runPlan.Gateways != nil {
		p.placeGateways(runPlan)
	}
	return p, p.validatePorts()
}

func (p *Placement) placeGateways(runPlan *plan.Plan) {
	p.Gateways, p.Links = &Placement{}, slices.Clone(p.Operators)
	for _, gateway := range runPlan.Gateways.Operators {
		observer := p.Observers[gateway.Replicas[0]]
		p.Gateways.Operators = append(p.Gateways.Operators, p.allocatePort(observer))
		p.Gateways.Observers = append(p.Gateways.Observers, observer)
	}
	for replica := range p.Links {
		if len(runPlan.ListFaults(plan.TargetLink, replica)) > 0 {
			p.Links[replica] = p.allocatePort(p.Observers[0])
		}
	}
}

// listServices returns every server once, the time servers first.
func (p *Placement) listServices() []Service {
	services := slices.Concat(p.TimeServers, p.Upstreams, p.Operators)
	for replica, service := range p.Links {
		if service != p.Operators[replica] {
			services = append(services, service)
		}
	}
	if p.Gateways != nil {
		services = append(services, p.Gateways.Operators...)
	}
	return services
}

func selectShard(shards []Address, index int) Address { return shards[index%len(shards)] }

func (p *Placement) assignClockSources(shards Shards, siteCount int) {
	for _, list := range [][]Address{shards.Observers, shards.Operators, shards.Upstreams} {
		for index, shard := range list {
			if p.portCounts[shard] > 0 {
				continue
			}
			p.portCounts[shard] = 1 // The base port serves the shard's true time.
			if siteSource := selectShard(shards.Observers, index%siteCount); siteSource != shard {
				p.ClockSources[shard] = siteSource
			} else if shard != p.Reference {
				p.ClockSources[shard] = p.Reference
			}
		}
	}
}

func (p *Placement) allocatePort(shard Address) Service {
	address := Address{Host: shard.Host, Port: shard.Port + p.portCounts[shard]}
	p.portCounts[shard]++
	return Service{Shard: shard, Address: address}
}

func (p *Placement) validatePorts() error {
	for shard, portCount := range p.portCounts {
		lastPort := shard.Port + portCount - 1
		if portCount-1 > maxServicesPerShard {
			return fmt.Errorf("shard %s would run %d servers, expected at most %d; use more shards",
				shard, portCount-1, maxServicesPerShard)
		}
		if lastPort > math.MaxUint16 {
			return fmt.Errorf("shard %s needs %d ports, which exceeds port %d", shard, portCount, math.MaxUint16)
		}
		for other := range p.portCounts {
			if other.Host == shard.Host && shard.Port < other.Port && other.Port <= lastPort {
				return fmt.Errorf("shard %s needs ports %d to %d, which overlap shard %s", shard, shard.Port, lastPort, other)
			}
		}
	}
	return nil
}

// Address is a host and a port. A shard's address has its base port, from which its other ports count up.
type Address struct {
	Host string
	Port int
}

// ParseAddress parses HOST:PORT.
func ParseAddress(text string) (Address, error) {
	host, portText, splitErr := net.SplitHostPort(text)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	isHostValid := splitErr == nil && host != "" && !strings.Contains(host, "/")
	if !isHostValid || portErr != nil || port == 0 {
		return Address{}, fmt.Errorf("shard address is %q, expected HOST:PORT with a port from 1 to 65535", text)
	}
	return Address{Host: host, Port: int(port)}, nil
}

func (a Address) String() string { return net.JoinHostPort(a.Host, strconv.Itoa(a.Port)) }

// GetURL returns the base URL of an HTTP server at the address.
func (a Address) GetURL() string { return "http://" + a.String() }

// IsLoopback reports whether only this machine can reach the address.
func (a Address) IsLoopback() bool {
	ip, err := netip.ParseAddr(a.Host)
	return a.Host == "localhost" || err == nil && ip.IsLoopback()
}

// GetListenAddress returns the address to bind. A host name binds every interface,
// because a machine often resolves its own name to a loopback address.
func (a Address) GetListenAddress() string {
	if _, err := netip.ParseAddr(a.Host); err != nil && !a.IsLoopback() {
		a.Host = "0.0.0.0"
	}
	return a.String()
}
