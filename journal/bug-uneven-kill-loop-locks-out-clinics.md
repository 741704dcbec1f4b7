# A kill loop with uneven uptimes locked out every clinic

**Found by** a tester (a model).

**Symptom.** Both coordinators were killed after 3, 3 and 9 s in turn for two minutes. Afterwards the clinics waited 1,766 to 2,949 s.

**Cause.** The listener's delay followed only the last two uptimes. After two short ones, the longer process listened and spent the last reconnections.

**Fix.** The delay follows the longest of the loop's last 16 uptimes. An uptime of 20 s ends the loop.

**Cost.** The process that survives may listen later, by at most 30 s.

**Still open.** Longer uptimes, and networks with a smaller allowance, remain under the known issue about many restarts in one round interval.

**Test.** `test_clinics_reconnect_after_a_restart_loop_with_uneven_uptimes`.
