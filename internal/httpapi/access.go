package httpapi

import (
	"errors"
	"net/http"
	"time"

	"bifrost.internal/dutyd/internal/access"
)

var errTokenRevoked = errors.New("a reload has revoked the token, or removed a cluster of the stream from it")

// checkAccess stores the request's grant in its connection, which carries one request at a time.
func (s *server) checkAccess(route *route, writer http.ResponseWriter, request *http.Request) error {
	policy := s.Guard.GetPolicy()
	grant, err := policy.CheckRequest(request)
	if err != nil && policy != nil {
		// "dutyd reload" reads the token file, so after a replacement it sends the token that it is about to install.
		if grant = s.findNextGrant(request); grant == nil {
			writer.Header().Set("WWW-Authenticate", `Bearer realm="dutyd"`)
			return err
		}
	} else if err != nil {
		return err
	}
	getConnection(request).grant = grant
	return grant.CheckRoute(route.role, route.appliesScope)
}

// getGrant returns what the token of a request to a route that is not public permits.
func getGrant(request *http.Request) *access.Grant { return getConnection(request).grant }

// findNextGrant reads the files for one request at a time, because the caller is not authenticated. An access file can
// name thousands, so after each refusal it idles for idleFactor times as long as the read has taken.
func (s *server) findNextGrant(request *http.Request) *access.Grant {
	const idleFactor = 20
	if s.ReadNextPolicy == nil || request.Pattern != reloadPath {
		return nil
	}
	select {
	case s.policySemaphore <- struct{}{}:
	case <-request.Context().Done():
		return nil
	}
	start := time.Now()
	policy, _ := s.ReadNextPolicy() // Invalid settings authorize nobody.
	grant := policy[access.ReadToken(request)]
	if grant == nil {
		time.AfterFunc(idleFactor*time.Since(start), func() { <-s.policySemaphore })
	} else {
		<-s.policySemaphore
	}
	return grant
}

// streamAccess is what a stream needs of its token.
type streamAccess struct {
	token access.TokenDigest
	// followsToken is true if the request has named no cluster, so that the stream has those of its token.
	followsToken bool
	// hasRowDigests is true if the events can depend on all clusters, whatever the filter.
	hasRowDigests bool
}

// applyPolicy returns errTokenRevoked unless the stream's token still has all of its clusters. A stream that follows
// its token gains the token's new clusters, whose duties its subscriber would otherwise never receive.
func (s *stream) applyPolicy() error {
	s.server.policyMutex.Lock()
	defer s.server.policyMutex.Unlock()
	clusterIDs := s.cursor.GetClusterIDs()
	grant := s.server.Guard.GetPolicy().FindGrant(s.access.token)
	if grant == nil || !grant.CoversClusters(clusterIDs) || (s.access.hasRowDigests && grant.IsScoped()) {
		return errTokenRevoked
	}
	if s.access.followsToken && len(grant.Clusters) != len(clusterIDs) {
		s.cursor.SetClusters(grant.Clusters)
	}
	return nil
}

func (s *server) applyPolicyToStreams() {
	for _, open := range s.streams.listStreams() {
		s.subscribeWork.RunTask(func() { open.closeOnError(open.applyPolicy()) })
	}
}

// ProtectHandler applies the API's tokens to another server. newHandler must apply the grant's clusters.
func ProtectHandler(guard *access.Guard, newHandler func(*access.Grant) http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		grant, err := guard.GetPolicy().CheckRequest(request)
		if err != nil {
			writeError(writer, err)
			return
		}
		newHandler(grant).ServeHTTP(writer, request)
	})
}
