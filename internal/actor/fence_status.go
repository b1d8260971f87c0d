package actor

import "bifrost.internal/dutyd/internal/core/firing"

// ListFences returns the fences that still block a duty as of the last step.
func (a *Actor) ListFences() []firing.FenceStatus { return a.machine.GetFiringStatus().Fences }

// GetEarlierAttestations is the method of that name of firing.Firer.
func (a *Actor) GetEarlierAttestations(previous *firing.EarlierAttestations) *firing.EarlierAttestations {
	return a.machine.GetEarlierAttestations(previous)
}
