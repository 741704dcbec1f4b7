# A kill loop with uneven uptimes locked out every clinic

**Found by** a tester (a model).

**Symptom.** Both coordinators were killed after 3, 3 and 9 s in turn for two minutes. Afterwards the clinics waited 1,766 to 2,949 s.

**Cause.** The listener's delay followed only the last two uptimes. After two short ones, the longer process listened and spent the last reconnections.

**Fix.** The delay follows the longest of the loop's last 16 uptimes. An uptime of 20 s ends the loop.

**Cost.** The process that survives may listen later, by at most 30 s.

**Second fix.** Four uptimes between 20 s and a tenth of a period are a loop too. On 5 clinics, both coordinators were killed every 30 s for 12 minutes, and every clinic was live 74 s after the last start.
With a low bucket, such a start listens after 1.5 times the longest of those uptimes: up to 9 minutes with hourly rounds. Two uptimes would have delayed an operator's ordinary restarts.

**Still open.** Restarts that each complete, and networks whose allowance does not cover the loop's first restarts, remain under the known issue about many restarts in one round interval.

**Test.** `test_clinics_reconnect_after_a_restart_loop_with_uneven_uptimes` and `test_clinics_reconnect_after_a_slow_restart_loop`.
