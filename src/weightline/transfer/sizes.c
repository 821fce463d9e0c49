// The sizes of the structures that Python allocates, but of which it declares only the first fields.

#include "intake.h"
#include "outlet.h"
#include "rebuild.h"

const int64_t File_bytes = sizeof(File), Exchange_bytes = sizeof(Exchange), Crew_bytes = sizeof(Crew),
              Intake_bytes = sizeof(Intake), Outlet_bytes = sizeof(Outlet), Rebuilder_bytes = sizeof(Rebuilder);
