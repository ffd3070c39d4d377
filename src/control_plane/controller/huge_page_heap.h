#pragma once

namespace ipsecgw {

// Makes jemalloc, if it is the allocator, request transparent huge pages for the memory that it
// maps from now on. A controller reads hundreds of megabytes of records in random order.
void use_huge_pages_for_heap();

}  // namespace ipsecgw
