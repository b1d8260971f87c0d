package placement

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/require"
)

func expandScenario(t *testing.T, name string) *plan.Plan {
	t.Helper()
	loaded, err := plan.Load(name)
	require.NoError(t, err)
	p, err := plan.Expand(loaded)
	require.NoError(t, err)
	return p
}

func listAddresses(role string, count int) []Address {
	addresses := make([]Address, count)
	for index := range addresses {
		addresses[index] = Address{Host: fmt.Sprintf("%s-%d.invalid", role, index), Port: 10000}
	}
	return addresses
}

func TestOperatorsAreObservedFromAnotherShardOfTheirSite(t *testing.T) {
	p := expandScenario(t, "bifrost")
	operators := listAddresses("operator", 12)
	for _, observers := range [][]Address{nil, listAddresses("observer", 4), listAddresses("observer", 8)} {
		placement, err := New(p, Shards{Operators: operators, Observers: observers})
		require.NoError(t, err)
		for index, operator := range p.Operators {
			observer := placement.Observers[index]
			site := slices.Index(slices.Concat(operators, observers), observer) % 4
			if observer == placement.Operators[index].Shard || site != operator.Site {
				t.Fatalf("operator %d on %s is observed from %s", index, placement.Operators[index].Shard, observer)
			}
		}
		for _, shard := range slices.Concat(operators, observers) {
			source := placement.ClockSources[shard]
			if !slices.Contains([]Address{shard, source, placement.ClockSources[source]}, placement.Reference) {
				t.Fatalf("shard %s is more than two measurements from the reference", shard)
			}
		}
	}
}

func TestOverlappingPortRangesAreRejected(t *testing.T) {
	_, err := New(expandScenario(t, "demo"), Shards{
		Operators: []Address{{"127.0.0.1", 10000}}, Observers: []Address{{"127.0.0.1", 10016}},
	})
	if err == nil || !strings.Contains(err.Error(), "ports 10000 to 10016") {
		t.Fatalf("New returned %v", err)
	}
}

func TestReservationExcludesOtherRunsButNotTheServer(t *testing.T) {
	placement, reservation, err := NewLocal(expandScenario(t, "aligned"))
	require.NoError(t, err)
	defer reservation.Close()
	if _, err := placement.ReservePorts(placement.Reference); err == nil {
		t.Error("the ports were reserved twice")
	}
	listener, err := net.Listen("tcp", placement.Operators[0].Address.String())
	require.NoError(t, err)
	listener.Close()
}

func FuzzParseAddress(f *testing.F) {
	for _, text := range []string{"a:1", "[::1]:65535", "a", ":1", "a:0", "a:65536"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		address, err := ParseAddress(text)
		if err == nil && (address.Host == "" || address.Port < 1 || address.Port > 65535) {
			t.Fatalf("ParseAddress(%q) returned %+v", text, address)
		}
	})
}
