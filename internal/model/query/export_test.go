package query

// These are for the tests that parse, which lie outside the package since syntax imports it.
const MaxEscapeParameters, MaxArrayDepth = maxEscapeParameters, maxArrayDepth

var IsArray = isArray
