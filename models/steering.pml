/*
 * The convergence of one front end's target for one tunnel. placement.pml assumes that a controller
 * activates a placement only after the front end's acknowledgement. Here it need not, as during a
 * partition, and other controllers may send any target and then fail without a trace.
 *
 * The surviving controller is both the shard's holder and the publisher. It sends a placement when
 * that changes, but a stream that resumes another publisher's may omit it.
 *
 * Assertion: once nothing more happens, the front end steers to the placement's tenure.
 * Each MUTANT_* removes one rule, and must violate it.
 */
#define FAULT_COUNT 4
#define MAX_EPOCH 4

byte epoch = 1, worker, steered_epoch = 1, steered_worker;
bool is_active = true, is_update_pending;
byte fault_count, new_epoch, new_worker;

#define DIGESTS_DIFFER (steered_epoch != epoch || steered_worker != worker)

#ifdef MUTANT_EQUAL_EPOCH_IGNORED
#define UPDATE_WINS (epoch > steered_epoch)
#else
#define UPDATE_WINS (epoch >= steered_epoch)
#endif

/* The controller adopts a later tenure, and answers another one of its epoch with the next epoch. */
inline follow_target() {
  if
  :: steered_epoch > epoch -> epoch = steered_epoch; worker = steered_worker
  :: else -> epoch++
  fi;
  is_active = false
}

init {
  bool has_repaired;
  do
  :: fault_count < FAULT_COUNT ->
    fault_count++;
    select(new_epoch : 1 .. MAX_EPOCH);
    select(new_worker : 0 .. 1);
    has_repaired = false;
    if
    :: new_epoch >= steered_epoch -> steered_epoch = new_epoch; steered_worker = new_worker
    :: new_epoch > epoch ->
      epoch = new_epoch; worker = new_worker; is_active = true; is_update_pending = true
    :: is_update_pending = false
    fi
  :: d_step {
       !is_active ->
       if
       :: epoch > steered_epoch -> steered_epoch = epoch; steered_worker = worker
       :: else
       fi;
       if
       :: DIGESTS_DIFFER -> follow_target()
       :: else -> is_active = true; is_update_pending = true
       fi
     }
  :: d_step {
       is_update_pending ->
       is_update_pending = false;
       if
       :: is_active && UPDATE_WINS -> steered_epoch = epoch; steered_worker = worker
#ifndef MUTANT_LATER_TARGET_NOT_REPORTED
       :: epoch < steered_epoch -> follow_target()
#endif
       :: else
       fi
     }
#ifndef MUTANT_NO_DIGEST
  /* One repetition of the updates must suffice. */
  :: d_step {
       is_active && !is_update_pending && DIGESTS_DIFFER && !has_repaired ->
       has_repaired = true;
       is_update_pending = true
     }
#endif
  :: timeout -> break
  od;
  assert(is_active && !DIGESTS_DIFFER)
}
