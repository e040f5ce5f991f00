package api

// RevokedTokens is the reply of GET /api/v1/admin/tokens/revoked.
type RevokedTokens struct {
	// IDs are those of the revoked tokens and senders' certificates, sorted.
	IDs []string `json:"ids"`
}

// Token is what a token states. It is no secret.
type Token struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Roles include the token's scope.
	Roles []string `json:"roles"`
}
