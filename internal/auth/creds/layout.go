// Package creds makes and checks a cluster's certificates and tokens.
//
// There are two authorities, so that no client's certificate can ever pass as
// a member's. The member authority signs the one certificate that members show
// each other. The public authority signs the gateways' HTTPS certificate and
// the client certificates of syslog senders. Tokens are signed statements, so
// a gateway can check one while control is down.
package creds

// What Create makes in a credentials directory.
const (
	AuthorityDir   = "authority" // the signing keys: for the operator alone
	MemberDir      = "member"    // copied to every member's machine
	PublicCAFile   = "ca.pem"    // given to clients; also in MemberDir
	AdminTokenFile = "admin.token"
)

// Files in MemberDir. A certificate's file also holds its key, so that one
// rename replaces both.
const (
	MemberCAFile    = "member-ca.pem"
	MemberCertFile  = "member.pem"
	GatewayCertFile = "gateway.pem"
	// RevokedMembersFile lists the members' certificates that are shut out, as an X.509 CRL. It may be absent.
	RevokedMembersFile = "revoked.crl"
	// DeleteKeyFile has the keys for the queries of deletes, in hex, one to a line. It may be absent.
	DeleteKeyFile = "delete.key"
	// SignInKeyFile has the key that seals sign-ins, in hex. It may be absent.
	SignInKeyFile = "signin.key"
	// generationFile has the number of the oldest generation of them that is let in. It may be absent.
	generationFile = "generation"
	// localhostCertFile is shown to clients that ask for AnyMemberName or localhost, if GatewayCertFile lacks that name.
	localhostCertFile = "localhost.pem"
	tokenPublicFile   = "token.pub"
)

// Files in AuthorityDir.
const (
	memberAuthorityFile = "member-authority.pem"
	publicAuthorityFile = "public-authority.pem"
	tokenKeyFile        = "token.key"
	issuedFile          = "issued.jsonl"
	memberSerialsFile   = "member-serials.txt"
	// irrevocableFile has the last replaced certificate, without its key, that has no name for its generation.
	irrevocableFile = "irrevocable.der"
)

// AnyMemberName is a name for which every member has a certificate from PublicCAFile, whoever made GatewayCertFile.
const AnyMemberName = "any.shardlight.internal"

// MemberName is the name in the members' certificate. Members trust the
// authority, not host names, so addresses may change freely.
const MemberName = "member.shardlight.internal"
