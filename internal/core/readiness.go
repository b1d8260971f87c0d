package core

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
)

// AddNotReadyReason clears status.Ready, and removes blockedTypes from status.ReadyTypes.
func AddNotReadyReason(status *duty.NodeStatus, reason string, blockedTypes ...duty.Type) {
	status.Ready = false
	status.NotReadyReasons = append(status.NotReadyReasons, reason)
	status.ReadyTypes = slices.DeleteFunc(status.ReadyTypes, func(dutyType duty.Type) bool {
		return slices.Contains(blockedTypes, dutyType)
	})
}

// ListTypes returns all duty types.
func ListTypes() []duty.Type {
	types := make([]duty.Type, duty.TypeCount)
	for dutyType := range duty.TypeCount {
		types[dutyType] = dutyType
	}
	return types
}

func listEndpointTypes(endpoint dutyset.Endpoint) []duty.Type {
	return slices.DeleteFunc(ListTypes(), func(t duty.Type) bool { return dutytable.GetEndpoint(t) != endpoint })
}
