package identity

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

var namedNetworks = map[string]struct {
	genesisValidatorsRoot string
	genesisUnixSeconds    int64
	slotDuration          time.Duration
	slotsPerEpoch         uint64
}{
	"mainnet": {"0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95", 1606824023, 12 * time.Second, 32},
	"hoodi":   {"0x212f13fc4df078b6cb7db228f1c8307566dcecf900867401a92023d7ba99cb5f", 1742213400, 12 * time.Second, 32},
	"sepolia": {"0xd8ea171f3c94aea21ebc42a1ed61052acf3f9209c00e4efbaaddac09ed9b8078", 1655733600, 12 * time.Second, 32},
	"gnosis":  {"0xf5dcb5564e829aab27264b9becd5dfaa017085611224cb3036f573368dbb9d47", 1638993340, 5 * time.Second, 16},
}

// ParseNetwork returns the chain of the setting network. A field that text does not determine is zero.
func ParseNetwork(text string) (chain Chain, err error) {
	if text == "" {
		return chain, nil
	}
	root := strings.ToLower(text)
	if network, isNamed := namedNetworks[root]; isNamed {
		root, chain = network.genesisValidatorsRoot, Chain{
			GenesisUnixSeconds: network.genesisUnixSeconds, SlotDuration: network.slotDuration,
			SlotsPerEpoch: network.slotsPerEpoch,
		}
	}
	if chain.GenesisValidatorsRoot.UnmarshalText([]byte(root)) != nil || chain.GenesisValidatorsRoot.IsZero() {
		return chain, fmt.Errorf("network is %.80q, expected %s or a genesis validators root",
			text, strings.Join(slices.Sorted(maps.Keys(namedNetworks)), ", "))
	}
	return chain, nil
}
