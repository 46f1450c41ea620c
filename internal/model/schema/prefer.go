package schema

// InlineThumbnails is the Prefer header that asks for the thumbnails that records hold in place of their addresses.
// It is no parameter, which a node of 0.5.0 would refuse. That one always sends them.
const InlineThumbnails = "thumbnails=inline"
